# S14. The tests' SeaweedFS servers could lose their sockets to each other

Found when a process test failed once in `S3::start`, on a machine that ran several tests in network namespaces of their own. Only the tests are affected.

**How it showed.** One server's volumes never registered with the masters, and the test gave up after two minutes.

**Cause.** The parts of one SeaweedFS process reach each other only through sockets such as `/tmp/seaweedfs-master-grpc-31207.sock`, whose names cannot be set. Tests claimed their ports only within their network namespace,
so two of them took the same numbers, and each server replaced or deleted the other's sockets. Two runs of one test in two namespaces gave the same error at the first try.

The code showed a second way, which needs only one namespace and was not seen. A killed server's watcher deleted its sockets after the kill had returned. If it ran late, it deleted those of the next server on those ports.

**Fix.** A gRPC port is also claimed by a locked file in `/tmp`. The sockets are deleted when the server is dropped, while its ports are still claimed.

**Test.** `s14_a_port_that_names_a_file_is_not_given_out_again_in_another_network_namespace`, in `servers`. The two runs in two namespaces both pass now.

**Cost.** The empty lock files stay in `/tmp`, and so do the sockets of a test that is killed. The next test uses both again.
