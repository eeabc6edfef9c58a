name: learning
program: learning.json
p4info: learning.p4info.txtpb
cpu_port: 255
ports:
  - {port: 1, endpoint: pod0-rack0, vni: 401, deliver_to: "127.0.0.1:9401"}
  - {port: 2, endpoint: pod1-rack0, vni: 402, deliver_to: "127.0.0.1:9402"}
  - {port: 3, endpoint: pod2-rack0, vni: 403, deliver_to: "127.0.0.1:9403"}
