# Scopes, mutual TLS and reloading in the connector

It supersedes the read-only tokens of [back-office.md](back-office.md).

## Problem

A model that tried 0.6.0 as a bank read customers' IBANs with the token that Prometheus needs. Probes got 401. A renewed certificate or a leaked token needed a restart, and SIGHUP ended the process.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| where a scope is declared | as the argument of the only function that adds a route, which also writes it into the OpenAPI document | by HTTP method, as before: `/metrics` and a payload are both `GET`. A table of paths: a new route can be missing from it |
| a probe under mutual TLS | the handshake accepts a missing certificate, and each other request then gets 401. Such a connection lasts 10 s | a second listener: one more port to configure, and it would not test the first |
| detecting a change | hashing the files every 400 ms, and loading a content that two polls have found. SIGHUP loads at once | SIGHUP alone: Kubernetes and most secret agents send none. inotify: it misses network file systems and replaced symbolic links |
| ending a revoked token's work | closing each connection that has presented it | answering its pending requests with 401: clients take that to mean that nothing was sent, and the payment may settle. The price is that other tokens on a proxy's shared connection must retry |
| an invalid file | each file keeps its own last valid content | all files or none: a broken certificate would delay a revocation |
| a deleted token file | revokes it | treating it as invalid, which leaves no way to revoke without a successor |
| S3 credentials | each request reads `archive.env`, if that had the credentials in force at the start | reading it only without variables in the environment: systemd copies the file there, so the packaged unit would never reload |
| SIGHUP in other commands | blocked in the signal mask | a handler: `exec` resets it while a validator restarts. `submit` and `watch` used to stop on it |

## Not done

A certificate does not select scopes, and a new token file needs a restart. An expired certificate of the server, and well-formed S3 credentials that the provider refuses, count as valid files.
