#include "fuse/kernel/node_table.h"

namespace firn {

absl::InlinedVector<Node, 1> NodeTable::ListNodes(Fid fid) const {
  absl::InlinedVector<Node, 1> nodes = {fid};
  for (auto alias = aliases_.lower_bound({fid, 0}); alias != aliases_.end() && alias->first == fid; ++alias) {
    nodes.push_back(alias->second);
  }
  return nodes;
}

const EntryKey* NodeTable::FindLocation(Node node) const {
  const auto position = nodes_.find(node);
  return position != nodes_.end() && position->second.location.first != 0 ? &position->second.location : nullptr;
}

std::optional<Fid> NodeTable::FindParentFid(Node node) const {
  const EntryKey* location = FindLocation(node);
  return location != nullptr && IsKnown(location->first) ? std::optional(GetFid(location->first)) : std::nullopt;
}

std::optional<std::filesystem::path> NodeTable::FindPath(Node node) const {
  std::vector<const std::string*> names;
  while (node != kRootFid) {
    const EntryKey* location = FindLocation(node);
    if (location == nullptr || names.size() >= kMaxDepth) return std::nullopt;
    names.push_back(&location->second);
    node = location->first;
  }
  std::filesystem::path path = ".";
  for (auto name = names.rbegin(); name != names.rend(); ++name) path /= **name;
  return path;
}

std::optional<Node> NodeTable::FindDirectory(const std::filesystem::path& path) const {
  Node node = kRootFid;
  for (const std::filesystem::path& name : path) {
    const absl::InlinedVector<Node, 1> children = FindNodes({node, name});
    const auto* child = std::ranges::find_if(children, [this](Node each) { return IsHashed(each); });
    if (child == children.end()) return std::nullopt;
    node = *child;
  }
  return node;
}

absl::InlinedVector<Node, 1> NodeTable::FindNodes(const EntryKey& key) const {
  const auto nodes = nodes_by_key_.find(key);
  return nodes != nodes_by_key_.end() ? nodes->second : absl::InlinedVector<Node, 1>();
}

absl::InlinedVector<Node, 1> NodeTable::FindNodesByFid(const EntryKey& name) const {
  absl::InlinedVector<Node, 1> nodes;
  for (const Node parent : ListNodes(name.first)) {
    for (const Node node : FindNodes({parent, name.second})) nodes.push_back(node);
  }
  return nodes;
}

void NodeTable::RecordEntry(const EntryKey& key, Node node) {
  for (const Node other : FindNodes(key)) nodes_.at(other).is_hashed = other == node;
}

Node NodeTable::AddAlias(Fid fid) {
  Node alias = 0;
  do {
    alias = MakeFid(GetShard(fid), kAliasBits + ++alias_count_ % kAliasCount);
  } while (!nodes_.try_emplace(alias, Record{.fid = fid}).second);
  aliases_.emplace(fid, alias);
  return alias;
}

Node NodeTable::AddDirectory(const EntryKey& key, Fid fid) {
  for (const Node node : FindNodes(key)) {
    if (Record& record = nodes_.at(node); record.fid == fid) {
      ++record.lookup_count;
      return node;
    }
  }
  const Node node = nodes_.contains(fid) ? AddAlias(fid) : fid;
  nodes_[node] = {.fid = fid, .lookup_count = 1};
  SetKey(node, key);
  return node;
}

Node NodeTable::AddPlaceholder(Fid fid) {
  const Node node = AddAlias(fid);
  ++nodes_.at(node).lookup_count;
  return node;
}

void NodeTable::RecordStatus(Node node, const LastStatus& status) {
  if (const auto file = special_files_.find(node); file != special_files_.end()) file->second.status = status;
  if (!S_ISDIR(status.status.st_mode)) return;
  if (node == kRootFid) root_status_ = status;
  if (const auto position = nodes_.find(node); position != nodes_.end()) position->second.status = status;
}

const NodeTable::LastStatus* NodeTable::FindStatus(Node node) const {
  if (node == kRootFid && root_status_) return &*root_status_;
  if (const auto file = special_files_.find(node); file != special_files_.end()) return &file->second.status;
  const auto position = nodes_.find(node);
  return position != nodes_.end() && S_ISDIR(position->second.status.status.st_mode) ? &position->second.status
                                                                                     : nullptr;
}

void NodeTable::Forget(Node node, uint64_t lookup_count) {
  if (const auto file = special_files_.find(node); file != special_files_.end()) {
    file->second.lookup_count -= std::min(lookup_count, file->second.lookup_count);
    if (file->second.lookup_count == 0) special_files_.erase(file);
  }
  const auto position = nodes_.find(node);
  if (position == nodes_.end()) return;
  Record& record = position->second;
  record.lookup_count -= std::min(lookup_count, record.lookup_count);
  if (record.lookup_count > 0) return;
  ClearKey(node, record);
  aliases_.erase({record.fid, node});
  nodes_.erase(position);
}

void NodeTable::RecordRemoval(const EntryKey& key) {
  const auto nodes = nodes_by_key_.extract(key);
  if (nodes.empty()) return;
  for (const Node node : nodes.mapped()) nodes_.at(node).key.reset();
}

void NodeTable::RecordRename(Node moved_node, const EntryKey& source, const EntryKey& target) {
  const auto moved = nodes_.find(moved_node);
  const bool is_known = moved != nodes_.end() && moved->second.key == source;
  RecordRemoval(source);
  RecordRemoval(target);
  if (is_known) SetKey(moved_node, target);
}

void NodeTable::BeginMove(Node node, const EntryKey& key) {
  Record& record = nodes_.at(node);
  ++record.lookup_count;
  if (record.key != key) ClearKey(node, record);
}

void NodeTable::EndMove(Node node, const EntryKey& key) {
  Record& record = nodes_.at(node);
  ClearKey(node, record);
  SetKey(node, key);
  RecordEntry(key, node);
}

void NodeTable::SetKey(Node node, const EntryKey& key) {
  Record& record = nodes_.at(node);
  record.key = record.location = key;
  IndexNode(node, key);
}

void NodeTable::IndexNode(Node node, const EntryKey& key) {
  const Fid fid = GetFid(node);
  absl::InlinedVector<Node, 1>& nodes = nodes_by_key_[key];
  auto* position = std::ranges::lower_bound(nodes, fid, {}, [this](Node other) { return GetFid(other); });
  if (position != nodes.end() && GetFid(*position) == fid) {
    nodes_.at(std::exchange(*position, node)).key.reset();
  } else {
    nodes.insert(position, node);
  }
}

void NodeTable::ClearKey(Node node, Record& record) {
  if (!record.key) return;
  const auto nodes = nodes_by_key_.find(*record.key);
  nodes->second.erase(std::ranges::find(nodes->second, node));
  if (nodes->second.empty()) nodes_by_key_.erase(nodes);
  record.key.reset();
}

}  // namespace firn
