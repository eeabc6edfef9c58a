-- Reads the files of `tasuki capture`, whose records pcap.py describes:
--   wireshark -X lua_script:tasuki.lua link.pcap
-- Between two segments, the tenant's frame may have values parked in its checksum or type fields.

local TAG_BYTES = 2

local tasuki = Proto("tasuki", "Tasuki link")
local fields = {
    version = ProtoField.uint32("tasuki.version", "Version"),
    sender = ProtoField.string("tasuki.sender", "Sender"),
    receiver = ProtoField.string("tasuki.receiver", "Receiver"),
    deployment = ProtoField.string("tasuki.deployment", "Deployment"),
    tag = ProtoField.uint16("tasuki.tag", "Tag"),
    carried = ProtoField.bytes("tasuki.carried", "Carried values"),
    added = ProtoField.uint16("tasuki.metadata_bytes", "Bytes added"),
}
tasuki.fields = fields

local ethernet = Dissector.get("eth_withoutfcs")

function tasuki.dissector(buffer, packet, root)
    local tree = root:add(tasuki, buffer())
    local version, carried_bytes = buffer(0, 4), buffer(4, 2):uint()
    local names, at = {}, 6
    for _, name in ipairs({ "sender", "receiver", "deployment" }) do
        local length = buffer(at, 1):uint()
        names[name] = buffer(at + 1, length):string()
        tree:add(fields[name], buffer(at + 1, length))
        at = at + 1 + length
    end
    tree:add(fields.version, version)
    tree:add(fields.tag, buffer(at, TAG_BYTES))
    if carried_bytes > 0 then
        tree:add(fields.carried, buffer(at + TAG_BYTES, carried_bytes))
    end
    tree:add(fields.added, TAG_BYTES + carried_bytes):set_generated()

    local frame_at = at + TAG_BYTES + carried_bytes
    tree:set_len(frame_at)
    packet.cols.protocol = "Tasuki"
    ethernet:call(buffer(frame_at):tvb(), packet, root)
    packet.cols.info:prepend(string.format("[%s v%d to %s] ", names.deployment, version:uint(), names.receiver))
end

DissectorTable.get("wtap_encap"):add((wtap_encaps or wtap).USER0, tasuki)
