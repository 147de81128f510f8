# X40. The towers lost a customer whose loan moved or left

**Found** by a tester, a model, in 7.0.0. After a year, three or four in ten of the borrowers were left out, and nothing said so.

**Cause.** A noisy label was tied to a month, and the warning came only once half were lost.

**Fix.** The draw keeps a hash of the loan's ID, and the label follows that. If no loan has the ID, it goes to the loan of the same month, but only if the customer had just one then. So numbering the loans anew loses few, and no label passes to a sibling. Any loss draws a warning with its count. Nothing is drawn again.

**Test.** `draws::tests::a_noisy_label_follows_its_loan_to_another_month_even_if_another_loan_takes_its_place` and the two after it.

**Cost.** A dated draw has 44 bytes a customer, for 35. An older one is read as it is, and gains the IDs in the next training. A training with no drawn loan left at all still halts, as it has nothing to learn from.
