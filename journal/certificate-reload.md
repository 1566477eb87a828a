# Certificates without a restart

**Problem.** A process read its certificate and `ca.pem` once. Replacing the authority took three rolling restarts: 90 restarts for 30 nodes.

Four TLS stacks use those files: the JDK's, and the copies of Netty in gRPC, in Ratis, and in the MQTT and OCPP ports.

| Option | Verdict |
|---|---|
| Each library's own reloading | Jetty and gRPC have one each, with different rules, and the other ports have none |
| A route that tells a node to reload | A node with an expired certificate could not be told |
| A thread that watches the files | Every port would need its life cycle |
| **Read the files at a handshake, at most once a second** | Chosen. One key manager and one trust manager serve all stacks, with no thread |

The key and the certificate are two files, so a reader can see a new one beside an old one. A pair counts only once a signature of the key verifies with the certificate.
The MQTT and OCPP ports replace their whole context instead, because Netty converts a key manager's key again for each handshake. We did not measure that cost.

Open connections are not checked again. After a leak, a rolling restart must end them.
`RollingRestartTest` replaces the authority of a running cluster, reads the new certificate from each HTTPS and MQTT port, and restarts two nodes, which only new connections with the new files can readmit.
