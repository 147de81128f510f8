# S17. A proxy's page was taken for an empty listing

**How it showed.** One of three S3 endpoints answered everything with a page and the status 200, for 15 s. Three members reported lost updates that they had not lost, a refresh halted, and 40% of answers were refused on a busy machine. No row was lost.

**Cause.** The S3 client parses any markup as a listing with no contents, and any body as the object. So no other endpoint was tried.

**Fix.** `store/replies.rs` fails a listing that lacks S3's root element, an object that has no tag or is HTML, and a deletion that is answered with HTML.

**Not chosen.** Refusing every reply of the type `text/html`, in one rule. It would pass a plain `OK`, and the same client also fetches credentials, from servers whose types we do not know.

**What is left.** A put is believed if its reply has a tag. A proxy that answers a put with 200 and a tag cannot be told from a server.
