// The checks that fsck runs on the coordinator's records.
#include "common/sparse_map.h"
#include "meta/hsm/detached_objects.h"
#include "meta/hsm/records.h"
#include "meta/hsm/transitions.h"
#include "meta/state/policy_index.h"
#include "meta/state/stage_shares.h"

namespace firn::meta::hsm {

std::vector<std::string> FindInconsistencies(const ShardState& state, const pb::Inode& inode) {
  const pb::Attributes& attributes = inode.attributes();
  const pb::HsmState& hsm = inode.hsm();
  const pb::Action action = GetAction(state, attributes.fid()).value_or(pb::Action());
  const pb::ActionKind kind = GetCurrentKind(action);
  const bool is_linked = attributes.link_count() > 0;
  const bool is_restoring = kind == pb::ACTION_RESTORE && action.mover() != 0;

  std::vector<std::string> errors;
  const auto require = [&errors](bool condition, std::string_view error) {
    if (!condition) errors.emplace_back(error);
  };
  require(kind == attributes.action(), "the action attribute differs from the action record");
  require(is_linked || (kind == pb::ACTION_NONE && !hsm.has_object()), "an orphan has an action or an archive object");
  require(kind != pb::ACTION_RESTORE || attributes.is_released(), "a resident file has a restore");
  require(kind != pb::ACTION_ARCHIVE || !attributes.is_released(), "a released file has an archive but no restore");
  require(attributes.is_released() || inode.released_length() == 0, "a resident file has a nonzero released_length");
  require(!is_linked || !attributes.is_released() || hsm.has_object(), "a released file has no archive object");
  require(!is_linked || inode.released_length() <= GetFileSize(hsm.object()),
          "released_length exceeds the object's size");
  require(is_restoring == (hsm.temporary_epoch() != 0), "temporary_epoch disagrees with the action record");
  require(!is_restoring || state.Get(MakeKey(Table::kTemporaryFile, attributes.fid(), hsm.temporary_epoch())),
          "a running restore has no temporary file");
  require(!hsm.has_object() || !HasPurgeRecord(state, GetObject(inode).id()), "the archive object has a purge record");
  require(hsm.object().id().fid() == 0 || FindObjectOwner(state, hsm.object().id()),
          "the archive object of an undeleted file has no owner record");
  const std::optional<PolicyKey> policy_key = GetPolicyKey(inode);
  require(!policy_key || state.Get(policy_key->Encode()), "the file is missing from its policy queue");
  for (const pb::Pin& pin : inode.tiering().pins()) {
    require(pin.stage_id() == 0 ||
                (state.Get(MakeStageShareKey(pin.stage_id())) &&
                 state.Get(MakeStageFileKey(pin.stage_id(), GetStageFileState(inode, pin), attributes.fid()))),
            "the file is missing from a staging request that has pinned it");
  }
  return errors;
}

uint64_t CountLeakedTemporaryFiles(const ShardState& state) {
  uint64_t leaked_count = 0;
  state.ScanPrefix(MakeKey(Table::kTemporaryFile), [&](std::string_view /*key*/, std::string_view value) {
    if (!IsAttemptRunning(state, ParseStored<pb::ObjectId>(value))) ++leaked_count;
    return true;
  });
  return leaked_count;
}

}  // namespace firn::meta::hsm
