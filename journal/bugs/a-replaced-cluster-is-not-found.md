# A running program did not find a replaced cluster while half of its URLs were down

## Who found it

An independent test of the clients, by a model.

## How it showed

A SQLite program had two controller URLs, of which one was down. After the cluster was replaced, it
could open no tenant, although a new process could.

## The cause

A client [stayed with its first cluster](another-clusters-controller-stopped-a-writer.md) until more
than half of its URLs led to another. That fix caused this bug.

## The fix

A client without handles leaves its cluster once every URL has failed, and at least one has said
that it leads elsewhere. It then does what a new process would do.

A lower threshold for every client was rejected. With two URLs, a replaced cluster looks just like a
short outage beside a URL that has passed to a stranger. A program would then have some handles in
each cluster, and SQLite would create its databases in the stranger's.

## The test

`a_client_without_handles_leaves_its_cluster_once_no_url_leads_there` (`tidewell-client`, `scripted`).

## What it cost

While half of its URLs are down, a program must close its handles of the former cluster before it
can open new ones. A client without handles follows a wrong URL if all its right ones are down.
