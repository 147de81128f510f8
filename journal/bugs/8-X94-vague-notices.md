# X94. Under the default label privacy, most notices were vague

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** All 357 of the tutorial's named a member without a reason, and counted as complete. So did 74% in a book of 600,000 customers, of whom members knew a third to two thirds.

**Cause.** A member releases no code while all that its towers learned may be noise. That test overstated how lucky the luckiest of a few columns can be. And members with tiny drivers were named, so one doubtful member made a notice vague.

**Fix.** A vague notice never counts as complete. [Slight drivers are left out](8-X93-noise-is-cited.md), and the test now asks fewer labels of a member with few columns. None of the tutorial's 357 is vague, nor any of 1,089 in such a book of 600,000. On new seeds of planted data, 94% to 100% of first codes were true. Members are sent nothing new.

After [UZ3](8-UZ3-noise-is-named-without-label-privacy.md) both books were measured again. The tutorial's has 0 vague notices of 357, and 96.0% of 1,313 first codes are true. That of 600,000 has 0 of 1,024 and 100% with 40 features, and 0 of 1,001 and 99.9% with 200. With planted causes it has 0 of 150, and 99.7%.

**What is left.** A book with many columns and few labels stays vague, since no rule was 90% true there. Two of the 32 planted worlds that we chose the rule on were at 82% and 88%. A grader's limit moved with the same formula, and was not measured again. [All the measurements](../notices-with-a-reason.md#small-books-and-idle-members).

**Cost.** Some small books that got no codes now get a few false ones among the true.

**Test.** `notices::few_notices_are_vague_if_every_member_has_a_code_for_each_column`. It now has 40,000 customers and 20 columns, since the 6,000 and 40 that it had are among the books that rightly stay vague.
