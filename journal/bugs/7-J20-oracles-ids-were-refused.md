# J20. Oracle's whole-number IDs were refused

**Trigger.** IDs of the type `decimal(38,10)` or `decimal(38,18)`, as Oracle's `NUMBER` reaches Parquet.

**Cause.** Only decimals with no scale were taken.

**Fix.** Any decimal is read if it is whole, and refused by its row if not. In text, nine or more zeros after the point count as `42.0` does. A scale of up to three is still refused beside an `id_form` that removes points, where `2.000` may mean 2000.

**Cost.** None for other types.

**Test.** `an_id_of_oracles_type_is_read_if_it_is_whole`.
