# TC11. An empty `_temporary/` marker, and a limit that no page stated

**Found** by a tester, a model, in 7.0.0. Both were loud refusals of sound input.

**Cause.** S3 keeps a folder's marker after the folder is emptied, and it counted as a running export's file. A submission may unpack to 1,024 MB, which only the code said.

**Fix.** The marker alone is passed over. The limit stays, since it bounds an embedder's memory, but the manual states it and the error says to split the submission. Neither costs anything.

**Test.** The test of a folder's bad files in `descriptions.rs` reads a table beside the marker.
