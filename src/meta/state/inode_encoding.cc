#include "meta/state/inode_encoding.h"

#include <sys/stat.h>

#include <array>

#include <google/protobuf/io/coded_stream.h>

#include "common/coding.h"

namespace firn::meta {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

// No protobuf message starts with either byte.
constexpr char kStubMarker = 0;
constexpr char kExtendedStubMarker = 1;  // A StubExtension precedes the fields.
constexpr int kMaxLocationCount = 2;
constexpr int64_t kSecond = 1'000'000'000;

// Neighbouring files tend to share the first fields, which so compress to one match.
enum Field : uint8_t {
  kMode,
  kUid,
  kGid,
  kLinkCount,
  kDataVersion,
  kLayoutGeneration,
  kMinWriteEpoch,
  kActionId,
  kAttempt,
  kCtime,
  kFirstNode,  // 0 for an absent location.
  kSecondNode,
  kFirstVolume,
  kSecondVolume,
  kAtimeNanoseconds,
  kAtimeSeconds,
  kMtimeSeconds,
  kMtimeNanoseconds,
  kSize,
  kFirstOffset,
  kSecondOffset,
  kFieldCount,
};
using Fields = std::array<uint64_t, kFieldCount>;

struct StubExtension {
  Fid parent = 0;
  uint64_t last_use_time_s = 0;
  Fid project = 0;
};

struct Stub {
  StubExtension extension;
  Fields fields{};
  uint64_t checksum = 0;
};

// `object` is a pb::ArchiveObject or a pb::Import::File, and `attributes` a pb::Attributes or a pb::Import::File.
std::string EncodeStub(Fields fields, StubExtension extension, const auto& attributes, const auto& object) {
  fields[kUid] = attributes.uid();
  fields[kGid] = attributes.gid();
  fields[kAtimeSeconds] = attributes.atime() / kSecond;
  fields[kAtimeNanoseconds] = attributes.atime() % kSecond;
  fields[kMtimeSeconds] = attributes.mtime() / kSecond;
  fields[kMtimeNanoseconds] = attributes.mtime() % kSecond;
  fields[kSize] = object.size();
  for (int index = 0; index < std::min(kMaxLocationCount, object.locations_size()); ++index) {
    fields[kFirstNode + index] = object.locations(index).node();
    fields[kFirstVolume + index] = object.locations(index).volume();
    fields[kFirstOffset + index] = object.locations(index).offset();
  }
  constexpr size_t kMaxVarintSize = 10;
  std::array<uint8_t, 1 + (kFieldCount + 3) * kMaxVarintSize + sizeof(uint64_t)> buffer{kStubMarker};
  uint8_t* end = &buffer[1];
  if (extension.parent != 0 || extension.last_use_time_s != 0 || extension.project != 0) {
    buffer[0] = kExtendedStubMarker;
    end = CodedOutputStream::WriteVarint64ToArray(extension.project, end);
    end = CodedOutputStream::WriteVarint64ToArray(extension.last_use_time_s, end);
    end = CodedOutputStream::WriteVarint64ToArray(extension.parent, end);
  }
  for (const uint64_t field : fields) end = CodedOutputStream::WriteVarint64ToArray(field, end);
  end = CodedOutputStream::WriteLittleEndian64ToArray(object.checksum(), end);
  return {buffer.data(), end};
}

bool IsStub(std::string_view bytes) { return bytes.starts_with(kStubMarker) || bytes.starts_with(kExtendedStubMarker); }

Stub ParseStub(std::string_view bytes) {
  CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()) + 1, static_cast<int>(bytes.size()) - 1);
  Stub stub;
  auto& [extension, fields, checksum] = stub;
  if (bytes.front() == kExtendedStubMarker) {
    FIRN_CHECK(input.ReadVarint64(&extension.project));
    FIRN_CHECK(input.ReadVarint64(&extension.last_use_time_s) && input.ReadVarint64(&extension.parent));
  }
  for (uint64_t& field : fields) FIRN_CHECK(input.ReadVarint64(&field));
  FIRN_CHECK(input.ReadLittleEndian64(&checksum));
  return stub;
}

void SetChargedAttributes(const Stub& stub, pb::Attributes& attributes) {
  attributes.set_mode(stub.fields[kMode]);
  attributes.set_uid(stub.fields[kUid]);
  attributes.set_gid(stub.fields[kGid]);
  attributes.set_project(stub.extension.project);
  attributes.set_link_count(stub.fields[kLinkCount]);
  attributes.set_size(stub.fields[kSize]);
}

pb::Inode DecodeStub(std::string_view bytes) {
  const Stub stub = ParseStub(bytes);
  const auto& [extension, fields, checksum] = stub;
  pb::Inode inode;
  pb::Attributes& attributes = *inode.mutable_attributes();
  SetChargedAttributes(stub, attributes);
  attributes.set_atime(static_cast<int64_t>(fields[kAtimeSeconds] * kSecond + fields[kAtimeNanoseconds]));
  attributes.set_mtime(static_cast<int64_t>(fields[kMtimeSeconds] * kSecond + fields[kMtimeNanoseconds]));
  attributes.set_ctime(static_cast<int64_t>(fields[kCtime]));
  attributes.set_data_version(fields[kDataVersion]);
  attributes.set_layout_generation(fields[kLayoutGeneration]);
  attributes.set_is_archived(true);
  attributes.set_is_released(true);
  if (extension.parent != 0) inode.add_parents(extension.parent);
  inode.set_last_use_time_s(extension.last_use_time_s);
  inode.set_released_length(fields[kSize]);
  inode.set_min_write_epoch(fields[kMinWriteEpoch]);
  inode.mutable_hsm()->set_archived_data_version(fields[kDataVersion]);
  pb::ArchiveObject& object = *inode.mutable_hsm()->mutable_object();
  if (fields[kActionId] != 0) {
    object.mutable_id()->set_action_id(fields[kActionId]);
    object.mutable_id()->set_attempt(fields[kAttempt]);
  }
  object.set_size(fields[kSize]);
  object.set_checksum(checksum);
  for (int index = 0; index < kMaxLocationCount && fields[kFirstNode + index] != 0; ++index) {
    pb::ArchiveLocation& location = *object.add_locations();
    location.set_node(fields[kFirstNode + index]);
    location.set_volume(fields[kFirstVolume + index]);
    location.set_offset(fields[kFirstOffset + index]);
  }
  return inode;
}

}  // namespace

std::string EncodeInode(const pb::Inode& inode) {
  std::string message = inode.SerializeAsString();
  const pb::Attributes& attributes = inode.attributes();
  if (!attributes.is_released() || attributes.link_count() == 0 || attributes.action() != pb::ACTION_NONE) {
    return message;
  }
  Fields fields{};
  fields[kMode] = attributes.mode();
  fields[kLinkCount] = attributes.link_count();
  fields[kDataVersion] = attributes.data_version();
  fields[kLayoutGeneration] = attributes.layout_generation();
  fields[kMinWriteEpoch] = inode.min_write_epoch();
  fields[kActionId] = inode.hsm().object().id().action_id();
  fields[kAttempt] = inode.hsm().object().id().attempt();
  fields[kCtime] = attributes.ctime();
  const StubExtension extension{inode.parents().empty() ? 0 : inode.parents(0), inode.last_use_time_s(),
                                attributes.project()};
  std::string stub = EncodeStub(fields, extension, attributes, inode.hsm().object());
  // The round trip also protects fields that are added to pb::Inode later.
  return DecodeStub(stub).SerializeAsString() == message ? stub : message;
}

pb::Inode DecodeInode(std::string_view bytes) {
  return IsStub(bytes) ? DecodeStub(bytes) : ParseStored<pb::Inode>(bytes);
}

Charge DecodeCharge(std::string_view bytes) {
  if (!IsStub(bytes)) {
    const auto inode = ParseStored<pb::Inode>(bytes);
    return GetCharge(inode.attributes(), GetResidentBytes(inode), inode.is_charged_orphan());
  }
  pb::Attributes attributes;
  SetChargedAttributes(ParseStub(bytes), attributes);
  return GetCharge(attributes, /*resident_bytes=*/0, /*is_charged_orphan=*/false);
}

InodeReferences DecodeReferences(std::string_view bytes) {
  if (IsStub(bytes)) return {.has_object = true};
  const auto inode = ParseStored<pb::Inode>(bytes);
  return {inode.extent_count(), inode.hsm().has_object()};
}

std::string EncodeImportedStub(const pb::Import::File& file, Fid parent, int64_t ctime, Fid project) {
  Fields fields{};
  fields[kMode] = S_IFREG | file.mode();
  fields[kLinkCount] = 1;
  fields[kCtime] = ctime;
  std::string stub = EncodeStub(fields, {.parent = parent, .project = project}, file, file);
  if (!file.shares_domain()) return stub;
  pb::Inode inode = DecodeStub(stub);
  inode.mutable_hsm()->mutable_object()->set_shares_domain(true);
  return inode.SerializeAsString();
}

}  // namespace firn::meta
