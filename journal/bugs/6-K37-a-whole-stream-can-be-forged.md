# K37. Whoever could write to the bank's store could add a whole stream

**Found by** the project's own reading of how the log is signed.

**How it showed.** A stream that was copied in from another log was listed with the true ones, and `--check` stated no gap. One that a restored ledger had forgotten could be removed unnoticed.

**Cause.** A stream's name vouches for its key, and nothing vouched for the name. A day's list also took in whatever the store's index had.

**Fix.** One rule, in `decisions/src/vouchers.rs`: a stream counts if the ledger names it, or one of the bank's gateways has endorsed it with the key of its certificate. Any other is left out, as the gap `unvouched`. One signature on each stream was not enough:

| difficulty | what meets it |
|---|---|
| A gateway may die before the store or the ledger hears of its stream. | Its endorsement is in every segment, and each copy's closing record repeats it. Gateways look for such streams as they start, and every ten minutes. |
| A certificate expires. | An endorsement is checked as of its certificate's last second. |
| An authority is retired, or replaced with the secret. | The ledger still names the streams, and gateways vouch for them again in `decision-vouchers/`. To go on believing the old authority would have kept a stolen key useful. |
| The ledger is put back, or lost. | The vouchers speak, and gateways put what it has forgotten in its days' lists. |
| Both at once. | Each gateway keeps the names on its disk too. |
| Earlier releases endorsed nothing, and a forger would write such a stream. | Gateways adopt all that the store has, once: when a version is served, and neither the ledger, a voucher nor their disk shows an earlier adoption. `restore-ledger` could not do it, since the upgrade from 1.0.0 does not run that. |

**Test.** Both in `decision_vouchers.rs`, on real processes, with another consortium's log for the forgery. The first replaces the expected failure in `decisions`, whose reader had no charter to judge by.
`an_endorsement_names_its_maker_even_once_the_certificate_has_expired` has the signature.

**Cost.** A segment and a closing record have about 1 KB more, and the store one more small object for each stream. A gateway reads each voucher once after it starts, and lists 36 days of the log every ten minutes. A stream's beginning has one more field on the line to a mirror.

**What it cannot tell.**

- A stream that was forged before the adoption is like a true one of that age. So is one that is put in as the ledger, a gateway's disk and every voucher are lost together.
- A true stream that is copied back by hand, and that neither the ledger nor a signature speaks for, is like a forged one. It is `unvouched` until an operator takes it in.

[Two faults in this fix](6-K37b-a-late-restore-was-left-out.md) have been mended.
