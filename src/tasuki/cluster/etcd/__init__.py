"""Runs etcd members, and keeps a member with an empty or old disk from losing an acknowledged write."""

from tasuki.cluster.etcd.member import EtcdMember, find_etcd

__all__ = ["EtcdMember", "find_etcd"]
