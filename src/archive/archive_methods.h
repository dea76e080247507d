#pragma once

#include "proto/archive.pb.h"
#include "rpc/method.h"

namespace firn {

// A drive lease lapses this long after its holder's last request, or the last bytes of one.
inline constexpr Duration kDriveLeaseDuration = 3s;

// Methods of an archive node, on reactor key 0. Call them through an ArchiveClient.
namespace methods {

// An archive node reads from the other one to rebuild its copies, and `firn backup restore` reads their headers.
inline constexpr uint32_t kDriveRoles = kMoverRole | kArchiveRole | kMetaRole;
inline constexpr uint32_t kCatalogRoles = kClientRole | kDriveRoles;

inline constexpr Method<pb::AcquireDriveRequest, pb::AcquireDriveResponse> kAcquireDrive{500, "AcquireDrive",
                                                                                         kDriveRoles};
inline constexpr Method<pb::DriveLeaseRequest, pb::Empty> kRenewDrive{501, "RenewDrive", kDriveRoles,
                                                                      MethodKind::kTransfer};
inline constexpr Method<pb::DriveLeaseRequest, pb::Empty> kReleaseDrive{502, "ReleaseDrive", kDriveRoles};  // One-way.
inline constexpr Method<pb::ReadCopiesRequest, pb::ReadCopiesResponse> kReadCopies{503, "ReadCopies", kDriveRoles,
                                                                                   MethodKind::kTransfer};
inline constexpr Method<pb::AppendCopiesRequest, pb::Empty> kAppendCopies{504, "AppendCopies", kMoverRole,
                                                                          MethodKind::kTransfer};
inline constexpr Method<pb::FlushCopiesRequest, pb::CopyResults> kFlushCopies{505, "FlushCopies", kMoverRole};
// One-way. These copies failed their checksums. The node rebuilds them.
inline constexpr Method<pb::ObjectIds, pb::Empty> kReportBadCopies{506, "ReportBadCopies", kDriveRoles};

inline constexpr Method<pb::ConfirmCopiesRequest, pb::CopyResults> kConfirmCopies{510, "ConfirmCopies", kCatalogRoles};
inline constexpr Method<pb::PurgeObjectsRequest, pb::Empty> kPurgeObjects{511, "PurgeObjects", kMetaRole};
inline constexpr Method<pb::Empty, pb::ArchiveNodeStatus> kGetArchiveNodeStatus{512, "GetArchiveNodeStatus",
                                                                                kCatalogRoles};
inline constexpr Method<pb::ListCopiesRequest, pb::ListCopiesResponse> kListCopies{513, "ListCopies",
                                                                                   kClientRole | kMetaRole};
inline constexpr Method<pb::ListVolumesRequest, pb::ListVolumesResponse> kListVolumes{514, "ListVolumes", kClientRole};
inline constexpr Method<pb::RepackVolumesRequest, pb::RepackProgress> kRepackVolumes{515, "RepackVolumes", kClientRole};
inline constexpr Method<pb::VolumeSizeRequest, pb::VolumeSizeResponse> kGetVolumeSize{519, "GetVolumeSize",
                                                                                      kClientRole};
inline constexpr Method<pb::CheckVolumesRequest, pb::Empty> kCheckVolumes{520, "CheckVolumes", kClientRole | kMetaRole};
inline constexpr Method<pb::RecallVolumesRequest, pb::RecallVolumesResponse> kRecallVolumes{521, "RecallVolumes",
                                                                                            kMetaRole};
inline constexpr Method<pb::SiteObjectSizesRequest, pb::SiteObjectSizesResponse> kGetSiteObjectSizes{
    522, "GetSiteObjectSizes", kClientRole};

}  // namespace methods
}  // namespace firn
