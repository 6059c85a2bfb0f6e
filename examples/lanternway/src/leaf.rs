//! A leaf: some shards of the posts, and a ranker. The two services are as they would be for gRPC.

use std::collections::HashMap;

use anyhow::Result;
use oncue::Host;
use oncue_names::{Names, Shards};
use oncue_operate::Operator;
use oncue_tonic::Schema;
use tonic::{Request, Response, Status};

use crate::content;
use crate::place::{NAMES_FILE, Place};
use crate::proto::posts_server::{self, Posts, PostsServer};
use crate::proto::ranker_server::{self, Ranker, RankerServer};
use crate::proto::{Author, Candidates, DESCRIPTORS, PostList, Ranked};

pub(crate) const SHARD_COUNT: usize = 4;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    place: Place,
    /// The shards of the posts that it serves, of 0 to 3.
    #[arg(long, value_delimiter = ',', required = true)]
    shards: Vec<usize>,
}

struct Index(HashMap<u64, Vec<u64>>);

#[tonic::async_trait]
impl Posts for Index {
    async fn recent(&self, request: Request<Author>) -> Result<Response<PostList>, Status> {
        let Author { user } = request.into_inner();
        let posts = self.0.get(&user).ok_or_else(|| Status::not_found("no such author here"))?;
        Ok(Response::new(PostList { posts: posts.clone() }))
    }
}

struct Model;

#[tonic::async_trait]
impl Ranker for Model {
    async fn best(&self, request: Request<Candidates>) -> Result<Response<Ranked>, Status> {
        let Candidates { viewer, posts } = request.into_inner();
        Ok(Response::new(content::best(viewer, &posts)))
    }
}

pub(crate) fn run(Arguments { place, shards }: Arguments) -> Result<()> {
    let shards = Shards::of(SHARD_COUNT, shards);
    let users = (0..content::USERS).filter(|&user| shards.holds(content::key(user)));
    let index = Index(users.map(|user| (user, content::posts(user))).collect());

    let (schema, operator) = (Schema::new(DESCRIPTORS)?, Operator::bind(place.http())?);
    let host = Host::bind(place.config()?)?
        .service(schema.service(PostsServer::new(index))?)
        .service(schema.service(RankerServer::new(Model))?)
        .start()?;

    let names = Names::open(place.folder.join(NAMES_FILE))?;
    let announcements = [
        names.announce(posts_server::SERVICE_NAME, host.address(), shards)?,
        names.announce(ranker_server::SERVICE_NAME, host.address(), Shards::stateless())?,
    ];
    operator.before_drain(|| drop(announcements)).start(host).wait();
    Ok(())
}
