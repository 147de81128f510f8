# U22. `tribunal check` keeps every revision, and can be slow

Found by the review of 1.0.0.

A review read that a member which changes the same rows in very many entries makes `check` slow. That is so, since each write then passes over the row's earlier values. It was not measured.

It is no bug. The verdict is the same, no promise bounds the time, and no node keeps such a history, so nothing that serves or trains can be slowed. The leader's pace and the members' quotas bound the entries.
Keeping only the revisions that a history names would not do either, since `check` preserves versions while the history is still being recorded.
