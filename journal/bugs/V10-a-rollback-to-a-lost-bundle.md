# V10. A rollback to a damaged bundle waited for ever

Found by the review of 1.0.0.

**How it showed.** The rollback was signed and announced, no gateway could load it, and every other run waited behind it. The case is
`rollback_to_a_lost_bundle_never_ends.py`.

**Cause.** A rollback, and a candidate that has been approved, are signed without anything reading their bundle. A rollback has no deadline, since a
member could otherwise block it.

**Fix.** Such a term first reads every part that a gateway needs from the bank's store. If one is lost, the run halts, names it, and spends no
number. A store that is only down is still a pause. A bundle that is lost after the announcement still needs `tribunal cancel`.

**Test.** `a_rollback_to_a_damaged_bundle_halts_and_spends_no_number`.

**Attacked.** An independent review took each of a bundle's ten objects away in turn. Nine rollbacks halted, named the object and spent no number, and the tenth was
served without its object. Rollbacks to a training, a refit, a refresh and an earlier rollback all still passed.

**Cost.** Each term of a rollback or an approval reads the bundle once more, which is some gigabytes at full size.
