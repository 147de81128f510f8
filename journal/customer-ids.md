# Customer IDs: any string, in 16 bytes

IDs used to be unsigned 64-bit integers. Real tables also have signed integers, UUIDs and account references, so an ID is now
any string of up to 128 bytes. A gateway cannot afford their text for 40 million customers and two versions, so it must hold a short
hash of each. But two IDs must never be taken for one customer, even if someone chose them for that.

The attacker is strong. A member knows whatever it needs to align its own rows, so no hash key can be kept from it, and anyone
can get an ID onto the roster by becoming a customer.

## Options
Only the last was built. The others were rejected by arithmetic.

| what a roster holds | why not |
|---|---|
| the text, with a hash table | Up to 5 GB a version, and a third cache miss. |
| a 32-byte hash | Safe, but 1.3 GB a version. |
| 16 bytes of a fixed hash, with or without a shared key | A birthday search finds a colliding pair in 2^64 steps, which money can buy. The attacker becomes a customer under one ID, and then the other gets that customer's answers. |
| 16 bytes of a hash that is salted anew for each roster | Safe, but every roster then has another order. Comparing versions needs a random look-up for each customer, members have nothing lasting to seed a dither with, and one more unlabelled customer would reorder all of training. |
| **8 bytes of a fixed hash, and 8 that are salted for each roster** | Chosen. |

The fixed half is the start of the ID's BLAKE3 hash, which we call its key. Rows are sorted by key, so customers keep their
order in every roster, and two rosters merge in one pass. The salted half is SipHash of the whole key. The salt is derived from the bank's
secret and the digest of the finished list of IDs, so nobody else can know it until every ID on the roster is fixed.
A prepared pair then collides with a chance of 2^-64. Once the salt is public, the attacker must match all 128 bits of one of 2^25
entries, which takes about 2^103 hashes. If two customers on one roster did share a fingerprint, building it would fail.

This argument needs the roster to be closed before its salt is known. **A customer who is added to a published roster must be
recorded by the whole 32-byte key**, because the attacker could by then have prepared a pair under its salt.

Whatever outlives a roster and must be exact (noisy labels, held-out lots, the answers that gates compare) uses the whole key. Dithers use the
fixed 8 bytes, since members have nothing else. Two customers who share those share their dithers, and nothing more.

The IDs' text is in a second file, which the roster names by digest. Only the coordinator and the bank's commands read it. Members therefore
no longer receive IDs in the clear, though they can test any that they guess.

## Finding a row
Keys are uniform, so a table of bucket starts (half a byte a customer, stored in the file) leads to about eight neighbouring fingerprints.
Loading a roster reads only its header. The hash has no secret, so anyone can choose IDs that crowd one bucket. A bucket
of over 24 rows is therefore bisected, and flooding costs a logarithm.

## Figures
`cargo run --release -p data --example throughput -- FOLDER 40000000 12 3` gives these for a bank's file of 40 million rows, 4 columns
and IDs of about 20 digits. We ran development builds of both on 3 threads each, at the same time, on a machine with five times more busy threads
than cores. So the table gives processor time, and only the comparison means much. Two earlier runs agreed to within about 10%.

| nanoseconds a row | integers, in a B-tree | strings |
|---|---|---|
| a member fits its preprocessing | 935 | 592 |
| a member ingests its file | 1,117 | 638 |
| the bank reads its labels and makes the roster | 114 | 416 + 169 |
| one look-up of a random customer | 730 | 863, of which hashing is 130 |
| the roster, in bytes a customer | 8.5 | 16.5 |

Members got faster, because a batch's look-ups now overlap their cache misses. The bank's reading of its labels got about five times
slower (19 s against 3.5 s here), and its peak memory rose from 1.0 to 2.4 GB. It must now hash and reorder text, where it used to sort integers.
Sealing was not timed. It does not hash IDs, and reads the fingerprints as they lie in the roster.

## Wrong guesses
- The first version passed each ID around as its 132-byte inline type, checked its UTF-8 at every step, and bisected every bucket. Fitting took
  more than twice as long as with integers (by the wall clock, in separate runs on that busy machine). Checking a batch once, hashing straight from the column's buffer, scanning buckets and looking up
  a batch in stages mended that. They were changed together, so we do not know each one's share. That version is the commit
  "Make customer IDs strings, and give the roster salted fingerprints of 16 bytes".
- We expected two cache misses to make one look-up much faster than the B-tree's several. It is not, at least on a crowded virtual machine
  with small pages. We suspect page walks, but have not tried huge pages.
- An error for a duplicate ID used to quote it. Now that any text is an ID, that would send the bank a cell of whatever column a member had
  mislabelled. An ID that is not on the roster is therefore reported by its row numbers alone.
- CSV cells used to be trimmed. Trimming an ID would make "42 " and "42" one customer in a CSV file and two in Parquet, so IDs are not trimmed.

The example `throughput` has since been deleted. Commit `74d337d` has it.
