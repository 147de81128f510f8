# A trial whose nodes were all down lost its ports to another (K47)

**Found by** a tester (a model) that repeated a test 30 times.

**How it showed.** One run hung, because the ledger could not start again. Another trial had taken its port while every node was down.

**Cause.** `up` held its block of ports only while it ran.

**Fix.** Each block has a link in the temporary folder to the trial that owns it, and other trials pass it over for as long as that folder exists. If every block is spoken for, any that is free will do.

**Test.** `a_trial_whose_nodes_are_all_down_keeps_every_block_of_its_ports`.

**Cost.** One small folder of links for each user.
