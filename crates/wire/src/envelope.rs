//! The envelope in which a message names its roster.

use std::io::{Error, Read, Result};
use std::ops::Deref;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::Message;
use crate::message::MessageKind;

/// The message inside [`Message::Under`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Enclosed(pub Box<Message>);

impl Deref for Enclosed {
    type Target = Message;

    fn deref(&self) -> &Message {
        &self.0
    }
}

/// Refuses an envelope in an envelope, with which a peer could overflow the stack.
impl BorshDeserialize for Enclosed {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        match u8::deserialize_reader(reader)? {
            ENVELOPE_TAG => Err(Error::other("a message names its roster twice")),
            tag => Message::deserialize_variant(reader, tag).map(|message| Self(message.into())),
        }
    }
}

const ENVELOPE_TAG: u8 = MessageKind::Under as u8;

impl Message {
    /// This message as it travels under the roster with that number. Notes, routers' messages and
    /// tracers are under none.
    pub fn under(self, number: u32) -> Self {
        let is_bare = number == 0
            || matches!(self, Self::Handover(_) | Self::Nat(_) | Self::Tracer(_) | Self::Echo(_));
        if is_bare { self } else { Self::Under(number, Enclosed(self.into())) }
    }

    /// Undoes [`Message::under`].
    pub fn opened(self) -> (u32, Self) {
        match self {
            Self::Under(number, Enclosed(message)) => (number, *message),
            message => (0, message),
        }
    }
}
