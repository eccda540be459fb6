# The OpenWrt package of the device agent. Link this directory into an SDK as package/sparsefed.
# It copies the sources of this checkout, so it needs no Python build backend. See docs/width.md.
include $(TOPDIR)/rules.mk

SOURCE_ROOT:=$(realpath $(CURDIR))/../..

PKG_NAME:=sparsefed
PKG_VERSION:=$(shell sed -n 's/^version = "\(.*\)"$$/\1/p' $(SOURCE_ROOT)/pyproject.toml)
PKG_RELEASE:=1
PKG_LICENSE:=MIT

include $(INCLUDE_DIR)/package.mk

define Package/sparsefed
  SECTION:=net
  CATEGORY:=Network
  TITLE:=Forecasts an access point's load, and widens its channel
  DEPENDS:=+python3 +python3-numpy
  USERID:=sparsefed:sparsefed
  PKGARCH:=all
endef

define Package/sparsefed/conffiles
/etc/config/sparsefed
endef

Build/Compile:=true

define Package/sparsefed/install
	$(INSTALL_DIR) $(1)/usr/bin $(1)/usr/lib/sparsefed $(1)/usr/libexec/sparsefed
	$(INSTALL_DIR) $(1)/etc/config $(1)/etc/init.d $(1)/lib/upgrade/keep.d
	$(CP) $(SOURCE_ROOT)/src/sparsefed $(1)/usr/lib/sparsefed/
	find $(1)/usr/lib/sparsefed -name __pycache__ -prune -exec rm -r {} +
	$(INSTALL_BIN) $(SOURCE_ROOT)/deploy/hooks/* $(1)/usr/libexec/sparsefed/
	$(INSTALL_BIN) ./files/sparsefed.sh $(1)/usr/bin/sparsefed
	$(INSTALL_BIN) ./files/sparsefed.init $(1)/etc/init.d/sparsefed
	$(INSTALL_CONF) ./files/sparsefed.config $(1)/etc/config/sparsefed
	$(INSTALL_DATA) ./files/sparsefed.keep $(1)/lib/upgrade/keep.d/sparsefed
endef

$(eval $(call BuildPackage,sparsefed))
