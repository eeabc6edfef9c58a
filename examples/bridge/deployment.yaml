name: bridge
program: bridge.json
p4info: bridge.p4info.txtpb
ports:
  - {port: 1, endpoint: pod0-rack0, vni: 411, deliver_to: "127.0.0.1:9411"}
  - {port: 2, endpoint: pod1-rack0, vni: 412, deliver_to: "127.0.0.1:9412"}
  - {port: 3, endpoint: pod2-rack0, vni: 413, deliver_to: "127.0.0.1:9413"}
