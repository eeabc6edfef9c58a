"""What each node should hold, derived from the stored state alone."""

from collections.abc import Iterable

from tasuki.fabric import Fabric
from tasuki.forwarding import Binding, NodeConfig, NodeRoutes, Run, SenderRule
from tasuki.rollout.facts.state import Duty, Generation, Release, Stage, State


def node_configs(fabric: Fabric, state: State, nodes: Iterable[str]) -> dict[str, NodeConfig]:
    """A node whose boot is not stored yet gets none."""
    routes: dict[str, list[NodeRoutes]] = {name: [] for name in nodes if state.node(name).boot}
    commits: dict[str, tuple[int, ...]] = dict.fromkeys(state.deployments, ())
    for generation in state.generations.values():
        if generation.stage is not Stage.PENDING:
            commits[generation.deployment] += (generation.number,)
        release = state.release(generation.release)
        for name in routes.keys() & generation.routing.entries.keys():
            if release and (generation.stage is not Stage.CLOSED or name in fabric.endpoints):
                routes[name].append(_share(fabric, release, generation, name))
    senders = _sender_rules(state)
    return {
        name: NodeConfig(
            boot=(node := state.node(name)).boot,
            revision=state.serial,
            routes=tuple(shares),
            commits={share.deployment: commits[share.deployment] for share in shares},
            reprogram=node.pipeline if node.duty is Duty.LOADING else None,
            forget=state.tallies[name].deleted if name in state.tallies else (),
            senders=senders if name in fabric.endpoints else (),
        )
        for name, shares in routes.items()
    }


def changed_nodes(before: State, after: State) -> set[str]:
    """The nodes whose config may differ between two states."""
    if _sender_rules(before) != _sender_rules(after):
        return set(after.nodes)
    changed = {
        name
        for name, new in after.nodes.items()
        if (old := before.node(name)) is not new
        and (old.boot, old.duty, old.pipeline) != (new.boot, new.duty, new.pipeline)
    }
    for number in before.generations.keys() | after.generations.keys():
        was, now = before.generations.get(number), after.generations.get(number)
        if (was and was.stage) == (now and now.stage):
            continue
        flipped = after.generations_of(now.deployment) if now and now.stage is Stage.COMMITTED else []
        for generation in filter(None, (was, now, *flipped)):
            changed.update(generation.routing.entries)
    return changed


def _sender_rules(state: State) -> tuple[SenderRule, ...]:
    """Every endpoint gets them all, so that a rule is in force there before any port that it guards."""
    rules = []
    for _, tenant in sorted(state.tenants.items()):
        if tenant.senders is not None:
            rules.append(SenderRule(tenant.vni_ranges, tenant.senders))
    return tuple(rules)


def _share(fabric: Fabric, release: Release, generation: Generation, node: str) -> NodeRoutes:
    entries, chain = generation.routing.entries[node], release.chain
    peers = {hop.node for entry in entries for way in entry.groups.values() for hop in way}
    runs = {entry.action.segment for entry in entries if isinstance(entry.action, Run)}
    return NodeRoutes(
        deployment=generation.deployment,
        generation=generation.number,
        entries=entries,
        first_tags={peer: generation.first_tags[peer] for peer in (node, *sorted(peers))},
        bindings={
            i: Binding(chain.segments[i].id, release.build.banks[i], chain.segments[i].registers)
            for i in runs
        },
        ports=tuple(port for port in chain.service.ports if port.endpoint == node),
        tenant_mtu_bytes=fabric.mtu_bytes - chain.metadata_bytes,
        waits=tuple((wait.entry, wait.way) for wait in generation.waits if wait.node == node),
    )
