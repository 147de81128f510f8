# E11. The repair advised a made-up position, and then believed it

**Found by** a tester (a model) of recorded requests.

**How it showed.** The repair told the operator to give the loss's last position for a file that was newer than what had survived. That put the file after an erasure, and an erased row was served.

**Cause.** One number stood both for a file's order among rows and tables, and for its date.

**Fix.** `--first-at` and `First-At` take `older` and `newer`, and the advice names no number. Such rows are marked as estimated, and their position puts them on neither side of an erasure, so they are withheld and named. The command refuses one position for two files.
Leaving these rows undated was rejected, since that halts every version whose table lies inside the loss.

**Test.** `a_file_that_is_only_said_to_be_newer_brings_back_no_row_from_before_an_erasure` and `an_estimated_position_is_on_neither_side_of_an_erasure`.

**Cost.** A batch with estimated rows has one more field. All others keep their bytes. A number is still the operator's word.

**Why a number cannot be checked.** A repair is needed only once every copy of a batch is gone. The gateways keep the ends of its stream, and nothing of a member's files. So whichever file had a lost position, every surviving byte is the same. To distrust all numbers would withhold the rows that a right one is promised to bring back.
