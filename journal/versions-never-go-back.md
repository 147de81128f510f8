# Versions never go back, and scoring does not need the ledger

## Problem

Once any client has seen version v, no later request may get less, at any gateway. Yet scoring must outlast a ledger
election, and no wall clock may be trusted.

## Options

| option | why not |
|---|---|
| Read the ledger for every batch | Correct, but every election stops scoring. |
| Clients send the last version that they saw | Does not cover two clients, and needs their help. |
| Leases alone: stop renewing, wait, switch | Scoring stops while the leases run out. |
| etcd's own leases and watches | The embedded ledger would need them too, and the gateway must time itself anyway. |
| **A lease, which a gateway yields during the switch** | Chosen. |

Only the last was built. It came down to one number in the gateway, `until`: requests that arrived before it may use the
version last read. A renewal moves it 15 s on. A read that finds a switch under way pulls it back to the moment of that read,
so each batch then waits for a fresh one. The same wait covers a gateway that has just woken up.

The coordinator never reads a gateway's clock. It deletes an entry whose revision it has seen unchanged for 16 s on its own,
and activates when every entry that is left says that it has yielded. If a gateway falls silent meanwhile,
[the switch is postponed](switching-on-an-ailing-ledger.md).

## Why 15 s

The lease is both how long scoring outlives the ledger, and how long a gateway that has just died can delay a roll-out. A late
roll-out harms nobody, so it is well above the 10 s that an election may need. A gateway that is stopped politely deletes its
entry, and delays nothing.

## Details that matter

- The lease runs on `CLOCK_BOOTTIME`. Rust's `Instant` stands still while a machine is suspended.
- Each gateway *process* has its own entry. Under one entry a name, a restarted gateway could yield on behalf of a paused one.
- If the ledger and [the bank's copy of it](restored-ledgers.md) are both old, only the members know. Each embedder reports the newest link of the hash chain in its member's store, and a gateway
  uses it only while its own ledger holds that link. We first left this to the operator, and a restarted gateway then served an old version without a word.
  Letting members veto the gateway would have let one liar stop all scoring. This way a liar only makes itself missing.
