"""Branches and restores tenants while they are written, by docs/branches.md."""

import json
import random

from basics import now, pause
from wire import CODES

BRANCHES = 5  # that one process keeps alive at a time


class Lineage:
    """A part of `Session`. A tenant that begins with another's history `descends` from it."""

    async def insist(self, method, path, body=None):
        """Repeats a request until it succeeds or is refused for good."""
        while True:
            code, data = await self.cluster.http(method, path, body)
            if code == "ok" or code in CODES[5:]:
                return code, json.loads(data)
            await pause(0.5)

    def descend(self, state, source, how, began, lsn):
        life = self.begin(
            state,
            source.shape_name,
            source.retention,
            source,
            began=began,
            descends=[source.name, source.incarnation],
            how=how,
            asked_lsn=lsn,
            source=state.get("source"),
            inherited_lsn=state["inherited_lsn"],
            as_asked=state["settings"]["retention"] == source.retention,
        )
        life.positions[1:1] = [at for at in source.positions if 0 < at < life.durable[0]]
        return life

    async def brancher(self, parent):
        while parent.busy():
            await pause(6)
            if not parent.busy() or not parent.durable[0] or len(self.branches) >= BRANCHES:
                continue
            task = self.spawn(self.branch(parent))
            self.branches.add(task)
            task.add_done_callback(self.branches.discard)

    async def branch(self, parent):
        """Makes a branch, and runs it until it is gone for good."""
        name = f"{self.options.prefix}-branch-{random.getrandbits(32):x}"
        body, began = {"parent": parent.name, "incarnation": parent.incarnation}, now()
        if random.random() < 0.8:
            aims = "tip", "recent", "past", "past", "durable", "horizon", "below"
            body["lsn"] = max(1, parent.some_position(aims)[1])
        if random.random() < 0.3:
            body["server"] = random.randrange(self.servers)
        code, answer = await self.insist("POST", f"/v1/tenants/{name}/branch", body)
        if code != "ok":
            return parent.note(
                "branch_refused",
                lsn=body.get("lsn"),
                pinned="server" in body,
                refusal=code,
                message=answer["message"][:200],
                is_made=(await self.insist("GET", f"/v1/tenants/{name}"))[0] == "ok",
                began=began,
                ended=now(),
            )
        await self.run_lives(self.descend(answer, parent, "branch", began, body.get("lsn")), False)

    async def restore(self, life):
        """The next life of a tenant that is taken back, or None if that was refused."""
        source = life.replaced if life.replaced and random.random() < 0.6 else life
        aims = "past", "past", "durable", "horizon"
        lsn = max(1, life.some_position(aims)[1]) if source is life else None
        if not source.durable[0]:
            return None
        path, began, versions = f"/v1/tenants/{life.name}", now(), []
        life.note("restore_asked", began=began)
        while True:
            version = (await self.insist("GET", f"{path}/version"))[1]["version"]
            code, answer = await self.insist(
                "POST", f"{path}/restore?version={version}", {"lsn": lsn} if lsn else {"undo": True}
            )
            # A repeat of a request that has succeeded may be a conflict.
            state = answer if code == "ok" else (await self.insist("GET", path))[1]
            if state["incarnation"] != life.incarnation:
                break
            if code != "conflict" or version in versions:  # or else settings have overtaken it
                return source.note(
                    "restore_refused",
                    lsn=lsn,
                    refusal=code,
                    message=answer.get("message", "")[:200],
                    began=began,
                    ended=now(),
                )
            versions.append(version)
        life.note("replaced", began=now())
        life.linger()
        following = self.descend(state, source, "restore" if lsn else "undo", began, lsn)
        following.replaced = life
        return following
