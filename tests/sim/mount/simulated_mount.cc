#include "sim/mount/simulated_mount.h"

#include "fuse/kernel/raw_replies.h"

namespace firn::sim {
namespace {

fuse_session* CreateSession(Dispatcher& dispatcher, int descriptor) {
  fuse_args arguments = FUSE_ARGS_INIT(0, nullptr);
  fuse_opt_add_arg(&arguments, "firn");
  const fuse_lowlevel_ops operations = GetOperations();
  fuse_session* session =
      fuse_session_new(&arguments, &operations, sizeof operations, static_cast<SessionData*>(&dispatcher));
  fuse_opt_free_args(&arguments);
  const fuse_custom_io io{
      .writev = [](int device, iovec* parts, int part_count,
                   void* /*user_data*/) { return GetKernel().WriteMessage(device, std::span(parts, part_count)); },
      .read = [](int /*device*/, void* /*buffer*/, size_t /*size*/, void* /*user_data*/) { return ssize_t{-1}; }};
  FIRN_CHECK(fuse_session_custom_io(session, &io, descriptor) == 0);
  return session;
}

}  // namespace

SimulatedMount::SimulatedMount(World& world, SimulatedKernel& kernel, const std::string& name, MountOptions options)
    : process_(world.AddClient(name)), host_(kernel.AddHost(model_)), options_(std::move(options)) {
  options_.mount_point = host_.mount_point;
  options_.client.name = name;
  options_.on_ready = [this] { is_ready_ = true; };
  dispatcher_.cache_file_names = options_.cache_file_names;
  process_.Invoke([&] {
    session_ = CreateSession(dispatcher_, host_.descriptor);
    server_.emplace(options_, process_.GetNetwork(), session_, dispatcher_, host_.device);
  });
  world.Start(process_, server_->Run());
  world.Start(model_.Initialize());
}

void SimulatedMount::DeliverRequest(std::string request) {
  process_.GetLoop().Post(
      [this, request = std::move(request)]() mutable { reads_.Spawn(ReadRequest(std::move(request))); });
}

Task<> SimulatedMount::ReadRequest(std::string request) {
  const auto& header = *reinterpret_cast<const fuse_in_header*>(request.data());
  if (ReplyCache::IsCacheable(header)) {
    const std::optional<ReplyCache::Reply> reply =
        server_->GetReplyCache().FindReply(header, GetNow(), /*max_inspection_count=*/1);
    if (const Duration delay = draw_reader_delay(); delay > 0s) co_await Sleep(delay);
    if (reply) {
      ++cached_reply_count_;
      co_return ReplyToRawRequest(session_, header, reply->error_number, reply->body);
    }
  }
  server_->ServeRequest({.size = request.size(), .mem = request.data()});
}

}  // namespace firn::sim
