# Which columns mark a change

**The problem.** Every tool marks deletions and old images in its own way, and release 6.0.0 obeyed two. With the rest, a withdrawn record or yesterday's row was served ([J18](bugs/7-J18-old-images-were-served.md)). But some tools use names that a feature could have: `Op`, `op_type`, `is_deleted`.

| option | what goes wrong |
|---|---|
| Warn, as before | A feed runs unattended, and the wrong row is served. |
| Obey every such name | A column `op` with operators A to D withdraws a quarter of the records, in silence. |
| Obey it if all its values are a feed's words | An update of one row with operator D has only such words. |
| Refuse every such name | Sound tables halt. |
| **Obey the tools' own names, and refuse a plain one only if it would take a row away** | DMS and GoldenGate need one line of TOML. |

The last was chosen. A plain name is a feature if any cell of the file is no feed's word, or if the model has learned such a value there, so the operators pass in a table and in an update. No row is ever taken away on a guess.

**A wrong first draft** doubted any unread column with `type`, `action` or `change` in its name. That refuses `account_type = D`, `transaction` and `exchange`, which may be new or banned features. Those words now count only as whole names.

**Order.** "The last line counts" is wrong for Delta and Snowflake, whose output has no order. So a feed's own sequence outranks its lines. Snowflake's streams and Delta's overwrites give a deletion and an insertion for one customer at once, and the insertion is then the state.

**An old image alone** could be skipped, but it also arises when an ID changes, or a file is cut between the two images. Both leave a stale row served, so it is refused.

**Tables are not replayed.** Finding each customer's latest row takes memory for every row, which a table of 100 million cannot have. One that is plainly a log is refused.
